ridge_add_library(monitoring ridge_node ridge_report)

# Embeds the status page.
foreach(extension html css js)
  file(READ page/page.${extension} page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/page.${extension})
endforeach()
configure_file(page/assets.h.in page_assets.h @ONLY)
target_include_directories(ridge_monitoring PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
